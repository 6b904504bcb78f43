# Operations: what people type, and what servers show

The problem: an officer with a spreadsheet, and rival operators who distrust one another, must get to a result from the guides
alone. Until now only the rehearsal could set up an election, and it makes every key in one folder.

## The election file

| option | outcome |
| --- | --- |
| Edit the manifest's JSON | No comments, times in seconds, and one changed byte is another election. |
| YAML | Not tried: a candidate called No, or an id such as 007, changes type silently. |
| TOML | Chosen. Its decoder gives lines for syntax and type errors only, so a second pass over the parser's nodes notes each setting's line, and every check reports through that. |

Thirty variants of the template, as editors and people save files, gave 21 right readings and 9 refusals that name the cause.
None was misread.

A time needs a zone. Abbreviations are refused too (IST names three), and so is the hour that a change of the clocks skips or repeats: Go's
`time.Date` picks one reading silently. That costs the embedded table of zones, which Windows lacks.

Cards are files in a folder and are not pasted into the election file, so nobody retypes a key. They are not signed: a self-signature would
not stop an officer who swaps a card. What stops that is each party finding its own key under the fingerprint that all compare.

## Opening

The first plan was to post the approval and print the board's refusal, which already lists what is missing. But a signed approval
stays valid, so a replica could keep an early one and post it the moment that a partial roll appears. The officer now asks for the status, and
signs only when it shows nothing missing. That status is one replica's word, so this guards against a slip, not against a replica that lies.

## Metrics

They began on the public listener. Claims and ballots are public anyway, but a node's counters say when each request reached which node, and
a mixer's CPU and heap can be sampled while it permutes in variable time. They moved to a listener that is off by default. Health stays
public, with fixed sentences. It used to stay `ok` on an issuer that was cut off from the board; it now probes the board, at most once a second.

TLS session tickets are off on public listeners, since a ticket links two of a voter's connections.

## Certificates

Files are read again every two seconds, and a pair that does not parse leaves the old one in use. A reload on SIGHUP would need a hook in every
renewal tool, and does not exist on Windows. ACME uses only `tls-alpn-01`, which needs no second port. It has been tested against a mock
authority that checks the challenge's certificate, not against a public one.

## A club

| option | outcome |
| --- | --- |
| The rehearsal's supervisor, with a process for each node | Three public ports or names and three certificates, and child processes to look after. |
| One process and one public listener | Chosen. The roles' paths do not overlap, so the replica's listener passes on `POST /claim` and `POST /ballot`. The nodes are the real ones, and still speak mutual TLS over loopback. |

It keeps no file of its own progress. Every step can be repeated, and the board and the registrar's journal say what is done.

## Testing the guides

The test takes the `sh` blocks from the guides by heading, changes only hosts, names and the passphrase's prompt, and fails if a block is
never run. Each node gets a loopback address of its own, since a port that is picked as free can be taken while its node restarts.

With three groups (12 processes), each node in turn got SIGTERM and was started again under about 50 voters a second. None of 364 voters saw an
error, and the longest wait was 108 ms, on 32 cores shared with other work.
