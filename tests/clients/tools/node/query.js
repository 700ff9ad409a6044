// node query.js HOST:PORT CATALOG SCHEMA
const { Trino, BasicAuth } = require("trino-client");

async function main(address, catalog, schema) {
  const trino = Trino.create({ server: `http://${address}`, catalog, schema, auth: new BasicAuth("ann") });
  for (const sql of [
    "SELECT * FROM loads ORDER BY load_id",
    "SELECT nope FROM loads",
    "SELECT 1 / (load_id - load_id) FROM loads",
    "SET TIME ZONE 'Asia/Tokyo'",
    "SELECT current_timezone(), from_unixtime(0)",
  ]) {
    const seen = { rows: [] };
    for await (const result of await trino.query(sql)) {
      seen.rows.push(...(result.data ?? []));
      seen.error = result.error?.errorName;
      seen.columns = (!seen.error && result.columns?.map((column) => `${column.name} ${column.type}`)) || undefined;
      if (result.data) seen.sql = (await trino.queryInfo(result.id)).query;
    }
    console.log(JSON.stringify(seen, ["rows", "error", "columns", "sql"]));
  }
}

main(...process.argv.slice(2));
