// Members vote in real Chromium, one after another. Each line of the input is one member, as JSON: { links, rankings, reloads }.
// The line that answers it has the ballots that the page sent, and the receipt or else the last screen.
// The arguments are the product's folder web/, the digest of the nodes' TLS key, and a member's patience in seconds.
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { createInterface } from "node:readline";

const [web, key, patience] = process.argv.slice(2);
const { chromium } = createRequire(join(web, "package.json"))("playwright-core");
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
  args: ["--disable-gpu", "--disable-quic", "--no-proxy-server", `--ignore-certificate-errors-spki-list=${key}`],
});

/** Opens the first link that answers, as a member with a letter would, and returns it. */
async function open(page, links) {
  for (let tries = 0; ; tries++) {
    const link = links[tries % links.length];
    try {
      await page.goto(link, { timeout: 3000 * 2 ** Math.min(tries, 2) });
      return link;
    } catch (error) {
      if (page.isClosed()) throw error;
      await page.waitForTimeout(1000);
    }
  }
}

async function vote(page, { links, rankings, reloads }) {
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const link = await open(page, links);
  await press("Start on my own device");
  for (const [contest, ranking] of rankings.entries()) {
    await page.getByRole("heading", { level: 1, name: ["Board", "Council"][contest] }).waitFor();
    for (const candidate of ranking) await press(`C${candidate}`);
    await press(contest + 1 < rankings.length ? "Next" : "Review my ballot");
  }
  const sent = reloads && page.waitForRequest((request) => new URL(request.url()).pathname === reloads);
  await Promise.all([sent, press("Cast my ballot")]);
  // Each address keeps its own progress, so the member stays with the link that answered, as the guide says.
  if (reloads) await page.reload().catch(() => open(page, [link]));
  await page.getByRole("button", { name: "Download receipt" }).waitFor();
  const [download] = await Promise.all([page.waitForEvent("download"), press("Download receipt")]);
  return readFileSync(await download.path(), "utf8");
}

async function visit(member) {
  const context = await browser.newContext({ locale: "en-GB" });
  context.setDefaultTimeout(0);
  const [page, ballots] = [await context.newPage(), new Set()];
  page.on("request", (request) => {
    if (request.method() === "POST" && new URL(request.url()).pathname === "/ballot") {
      ballots.add(request.postDataBuffer().toString("base64"));
    }
  });
  let timer;
  const late = new Promise((resolve) => (timer = setTimeout(resolve, 1000 * patience, "")));
  const receipt = await Promise.race([vote(page, member).catch((error) => console.error(error.message) ?? ""), late]);
  clearTimeout(timer);
  const seen = receipt ? "" : await page.innerText("body", { timeout: 5000 }).catch(String);
  console.log(JSON.stringify({ ballots: [...ballots], receipt, seen }));
  await context.close();
}

for await (const line of createInterface(process.stdin)) await visit(JSON.parse(line));
await browser.close();
