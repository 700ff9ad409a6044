# Bugs

Each bug has an entry: how it showed, its cause, its fix and its test. The open ones are in this folder, and
[the known issues](../../docs/known-issues.md) list them. When one is fixed, its entry moves to its area's folder.

`make docs` writes every list of bugs, this page too, from these parts of an entry:

| part | what it holds |
|---|---|
| The first line | `# ` and what goes wrong, in a sentence |
| The second line | `Kind: KIND. State: open.` or `fixed.` The kinds are `loss`, `outcome`, `wrong`, `hole`, `crash`, `hang`, `promise`. |
| `**Workaround.**` | What a user can do about this bug |
| `**Precaution.**` | For the first three kinds: its heading in the README, shared by bugs with equal text. Without one, the workaround is the heading. |

## Fixed bugs
- [SQL and its execution](sql/README.md): 117
- [Reading tables](tables/README.md): 108
- [Writing tables](writes/README.md): 217
- [Scheduling and recovery](recovery/README.md): 112
- [The ledger, the store and running a cluster](cluster/README.md): 47
- [Limits and sharing a fleet](sharing/README.md): 31
- [Security](security/README.md): 131
- [Clients and the console](clients/README.md): 58
