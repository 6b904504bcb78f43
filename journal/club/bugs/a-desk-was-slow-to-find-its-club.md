# The desk was slow to find a club that had restarted

Found by a developer, a model.

**Cause.** A club's replica has a new port at each start. A command read the address book again only after a failed call, and at most once in six seconds. A desk that had tried while the club was down therefore went on dialling the old port.

**Fix.** A club's command reads the file before each new connection.

**Test.** `TestACommandFindsARestartedClubAtOnce`.

**Cost.** One small file is read for each connection, in a club only.
