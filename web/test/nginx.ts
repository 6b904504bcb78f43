/** A real nginx on this machine, with the configuration that `hustings site` writes. */
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { program } from "./browser.ts";
import { reach } from "./engines.ts";

/** Returns a new folder that nginx's workers can read. */
export function siteFolder(): string {
  const dir = mkdtempSync(join(tmpdir(), "hustings-site-"));
  chmodSync(dir, 0o755);
  process.once("exit", () => rmSync(dir, { recursive: true }));
  return dir;
}

/** Serves `root` on a port, without TLS. `sample` is the path of the configuration. */
export async function startNginx(sample: string, root: string, port: number) {
  const dir = siteFolder();
  const server = readFileSync(sample, "utf8")
    .replace("listen 443 ssl http2", `listen 127.0.0.1:${port}`)
    .replace(/^ *ssl_certificate.*\n/gm, "")
    .replace("/srv/vote", root);
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${dir};`);
  // Debian's own configuration turns gzip on.
  const whole = `daemon off; pid ${dir}/pid; error_log stderr; events {} http { gzip on; ${scratch.join(" ")}\n${server} }`;
  writeFileSync(join(dir, "nginx.conf"), whole);
  process.env.PATH = `${process.env.PATH}:/usr/sbin:${fileURLToPath(new URL("../../bin/tools/usr/sbin", import.meta.url))}`;
  const [path, args] = [program("nginx", "NGINX"), ["-e", "stderr", "-c", join(dir, "nginx.conf")]];
  execFileSync(path, ["-t", "-q", ...args]);
  const child = spawn(path, args, { stdio: "inherit" });
  const exited = once(child, "exit");
  process.once("exit", () => child.kill());
  (await reach("nginx", port)).destroy();
  return async () => {
    child.kill();
    await exited;
  };
}
