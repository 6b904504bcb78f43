# Upgrading to the seventh release, and installing it

## Stored data of release 6

Records, receipts, Go wallets, registrars' folders, a paused club and a poll in mid-voting were already kept in `cmd/hustings/testdata/released`. The page's wallet was not, and no test ran release 6's page against the new servers, though a poll of version 6 keeps that page.

| option for the page's wallet | verdict |
| --- | --- |
| Open it with today's `Wallet`, and no server. | It shows little, since today's page never serves that poll. |
| Add it to `version6.tar.gz`. | That manifest fixes the intake node's port, which a test of the commands uses at the same time. |
| Keep a club and its browser's storage, in 208 KB. | Chosen, as `web/test/upgraded.test.ts`. |

The club listens on any free port, and the browser maps the manifest's address to that. The club thus cannot reach its own URL, and the test opens `/reach` as an operator would. The page's notes in local storage lapse on a date, so the test drops them, and is the same in any year.
It passed six times of six beside two busy loops, and failed once the wallet was taken out.

The programs were also built with a copy of Go whose `time.Now` is twelve years ahead. In that year, 2039, this test passed, and so did the tests of the commands whose names hold `Released` or `Release6`. The browser's and the files' clocks were not moved.
Three of release 6's archives still need one fixed port each on loopback, which their manifests name: 21318, 21426 and 21436.

## One upgrade by the changelog

Three parties joined under 6a4adab5, with a closing time five minutes ahead. One member voted, one reserved, and one got a new code. All programs were stopped, and the same `join` commands were given with the release's archive of 3390e1a7.

The reserved ballot and three more were cast, one of them by release 6's `vote`. A second vote and the replaced code were refused. A registrar moved its journal, lost `roll/`, and went on. The poll closed by itself, and both releases verified the record of five ballots. Nothing broke.

The commands, flags, routes, Go API and stored formats of the two releases were also compared with the changelog. It lacked three names that package `voter` has lost, and [one format no longer opened](../../registrar/bugs/slots-of-releases-3-and-4-did-not-open.md).

## Installing

| from | what was held |
| --- | --- |
| the archive of `make release PLATFORMS=linux-amd64`, by `install.sh` | that upgrade, a club's election and `hustings demo` |
| a clone of a local git URL, by `make install` | an election called at a terminal under `club desk`, whose export was verified |

The whole `make release` then passed at aa4c8140, and its archive held a club's election too. The other platforms' programs were built and not run.

Neither audit could run, so **the dependencies have not been checked for known vulnerabilities.** `govulncheck` could not resolve `vuln.go.dev`, and the registry answered `npm audit` with 405.
