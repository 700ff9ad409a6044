freight:
  target: test
  outputs:
    test:
      type: trino
      method: none
      user: analyst
      host: 127.0.0.1
      port: "{{ env_var('PORT') | as_number }}"
      database: "{{ env_var('CATALOG') }}"
      schema: "{{ env_var('SCHEMA') }}"
      threads: 4
