# A search for mechanisms to delete, in the seventh release

The aim was 6,000 fewer lines of Go without tests, with no feature, guard or stored format lost. **It was missed: the work added about 520 lines.** Two large packages became easier to read, and little was deleted.

| area | what went, or changed | net lines |
| --- | --- | --- |
| `server/node` | Split into `identity`, `overload` and listening. It fell from 4,383 lines to 1,859. | +189 |
| commands and `server/checklist` | `status`, `checklist`, `watch` and the officer's page show one `Report`. The group's watch lost its own way to delay and end alerts. `--json`, and the passing on of flags, are each wired once. The help is grouped by user. | +46 |
| registrar | [Split by job](../registrar/split-by-job.md), with a type for events. | +374 |
| protocol | The last restart's epoch and a partner's digest, which nothing read. | |
| files | Seven copies of encoding JSON and writing it became `durable.WriteJSON`. | |
| test apparatus | Three trees in memory became `hashtree.Hashes`. The open demonstration uses the rehearsal's mail server and its joining. | −90 with the two rows above |

A split costs file headers, imports, and a comment on each name that it exports.

## Where the search went

- A finder that goes by types listed every function, method, field and constant that no product code uses. Outside templates, interfaces and the two public libraries, that was about 100 lines, mostly accessors that many tests share. `deadcode` itself could not load this toolchain's standard library.
- A search for similar functions found generated arithmetic, and otherwise pairs of under 40 lines.
- Each route of the servers has a caller, or is in the documents. The code for older versions that was read opens their data or counts their saved ballots.
- The commands, the registrar and its store, the checklist, the mailer, the voter, the board's client, the utilities, and parts of the officer and the test apparatus were read. The board, the mixer, the relay and the checker were not.

## Cuts that were not made

| cut | why not |
| --- | --- |
| The client of `go-smtp` in the mailer | Its source was read at v0.26.0, and nothing was built. It does not pipeline. It greets as `localhost` before STARTTLS. Its LOGIN accepts only one spelling of the prompt. Tests of the mailer demand the first two, and it would save about 100 lines. |
| SQLite's full-text search for the help desk | The store's own index [replaced it](../registrar/a-registrar-of-sixty-million.md). |
| `bench mix`, and `service` | The guides name both. |
| One package for the migrations | [They use their owners' locks and files](../operating/retiring-older-versions.md#the-migrations-are-not-in-one-package). |

So a large cut needs a decision to give something up: a feature, one of [the two fault harnesses](two-fault-harnesses.md), or an old format. [Earlier searches](code-size.md) came to the same end.
