# The shipped configuration for Caddy resumed TLS sessions

**How it showed.** A second connection through it resumed the first one's session, which shows the proxy that both come from one device, even from another network. Nodes and the shipped `nginx.conf` turn that off. A tester of the clients found it.

**The cause.** Caddy gives out session tickets by default, and a Caddyfile has no setting for them.

**The fix.** The release ships `proxy/caddy.json` in place of `proxy/Caddyfile`. `TestProxiesKeepNoMembersAddress` now tries to resume a session through each proxy.

**The cost.** An operator who uses Caddy must change to that file, which cannot hold comments.
