# The officer's page, and the container image

## The problem

A returning officer had to write TOML, saw the ballot only as text until the election was fixed, and had no turnout by class during the poll. People also ask for an image before they will try a program.

## Editing without loss

The election file is mostly comments, and officers add their own. It also gains settings with each release.

| option | outcome |
| --- | --- |
| Decode the file, and write it out again | Not built. It drops every comment, and any setting that the form has not learnt. |
| A text area alone | Kept as one view, for the rare settings. By itself it leaves the officer writing TOML. |
| **Splice each edit into the text** | Chosen. `tomledit` finds the bytes with the parser that already reads the file. |

The text is the page's only state, so undoing is a list of texts. A property test makes the same random edits to a text and to its decoded values, and compares the two. Lists that are written inline are shown, and an edit to one is refused.
A save names the hash of what the page read, so it cannot overwrite a text editor's work. It keeps the line ends and a byte-order mark, and turns UTF-16 into UTF-8.
The server takes 11 ms for an edit of the template, and 0.18 s with 1,000 candidates in 1.6 MB. On two cores, such a file opens in 1.5 s, and an edit with its save takes 1 s, since the form draws folded fields too.

## The ballot

The real voting page needs a signed log, so it cannot run on a draft. A second drawing of the ballot would drift from it. Instead the marking screens now ask only for the four things that they use of a voter, and the officer's page gives them those.
The first screen and the review are shortened, since the rest of them is about casting.

## Other sites

A browser sends a cookie to every port of a host, so the page has none. Its secret is in the address's fragment, and goes in a header. The server also checks the host and the browser's word on where a request comes from.
It asks the replicas at their public URLs, so the process never loads a key. That is also why the page has no button that opens or extends a poll.

## The image

`go-containerregistry` packs one layer, with fixed times and owners. A base image would need a registry at build time, and this machine's list of authorities would differ from the next one's. So the list comes from Go's module of Mozilla's roots, at a pinned version.
The release runs the demo in a `chroot` of the unpacked image, as its user. That takes 23 s on two cores, so `make test` checks only that the bytes are reproducible. Two runs of the release on one machine gave the same 31.6 MB, and `skopeo` reads them. No container engine has run the image.

Reading the archive's packer for this showed that it gave `hustings-lab` no right to run. `install.sh` had hidden that.
