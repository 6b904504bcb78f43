# Setting up and operating

Groups join an election, run its nodes, and watch them.

- Groups [join by invitation](joining.md), with [one command each](three-parties.md). The officer writes the election on [a page](officers-page.md).
- Under a charter, [standing servers](standing-servers.md) hold many elections, and officers call them from [a desk](the-desk.md).
- [Operations](operations.md) covers what people type and what servers show. [A party can move](moves.md) to another address.
- A poll can be [upgraded while it runs](upgrade.md), and [versions 1 to 5 take no more votes](retiring-older-versions.md).

## Measurements and trials

- [Trying to break the fifth release's fixes for operators](trials/trying-the-operators-fixes.md)
- [Upgrading to the seventh release, and installing it](trials/upgrading-to-the-seventh-release.md)
- [A federation's year on separate machines](trials/the-year.md)
- [Fifty elections on one machine](trials/fifty-elections.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.
