# The sample for nginx left its error log on

A tester of the clients saw, by reading, that the `nginx.conf` which `hustings site` writes turned off only the access log. The error log gives the time and the address of each request that fails, which helps to match a member to a ballot.
The sample for a proxy already turned it off, and this one now does too. `TestTheSampleForNginxKeepsNoLog` reads the file, and does not run nginx. The cost is that a host's operator sees no errors of single requests.
