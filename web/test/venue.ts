/** What most browser tests start with. */
import { after } from "node:test";
import { launch } from "./browser.ts";
import { startCluster } from "./cluster.ts";

/** Starts a cluster and Chromium, which both stop after the file's tests. The poll is not open yet. */
export async function startVenue(flags: string[] = [], browserFlags: string[] = []) {
  const [cluster, browser] = await Promise.all([startCluster(...flags), launch(...browserFlags)]);
  after(() => Promise.all([browser.close(), cluster.stop()]));
  return { cluster, browser };
}
