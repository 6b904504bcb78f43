/** A help desk whose mail server hangs. The clerk waits 40 s for it, so this has a file of its own. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { test } from "node:test";
import { device, launch } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { startDesk } from "./desk.ts";

test("a mail server that hangs is explained in a clerk's words", async (t) => {
  const election = `version = 5\ntitle = "Club"\nopens = "${day(0)}"\ncloses = "${day(3)}"\ncontest = [{ id = "a", rule = "motion", title = "A" }]\n`;
  const members = "id,name,email,address\nm1,Ann,ann@example.org,1 Quay\nm2,Bo,bo@example.org,2 Quay\n";
  const club = await startClub({ "election.toml": election, "members.csv": members });
  // It takes the desk's first look, and then no mail.
  const smtp = createServer((socket) => {
    socket.write("220 ready\r\n");
    socket.on("data", (line) => String(line).startsWith("MAIL") || socket.write("250 ok\r\n"));
  }).listen(0, "127.0.0.1");
  await once(smtp, "listening");
  const flags = ["--smtp", `smtp://127.0.0.1:${(smtp.address() as AddressInfo).port}`, "--from", "vote@example.org"];
  const [desk, browser] = await Promise.all([startDesk(club.path(""), "--keys", "keys/registrar", ...flags), launch()]);
  t.after(async () => {
    await Promise.all([browser.close(), desk.stop()]);
    smtp.close();
    await club.stop();
  });

  const page = await (await device(browser)).open(new URL("/member?id=m1", desk.url).href);
  await page.getByLabel("Your password").fill((await club.roll("desk", "add", "Cy")).stdout.trim());
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByLabel("should go to").check();
  await page.getByRole("button", { name: "Email the code" }).click({ timeout: 120_000 });
  assert.match(await page.getByRole("alert").innerText(), /^Take care: the mail server did not answer in time/);
});
