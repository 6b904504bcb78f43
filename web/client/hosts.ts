/** Where a member's letter sends them (site.md, "A member's hosts"). */
import type { Manifest } from "../protocol/manifest.ts";

const rotated = (all: readonly string[], by: number) => all.map((_, i) => all[(i + by) % all.length] ?? "");

/**
 * Returns the page's address at which the letter of a slot says to check, or the only one that there is. It comes with a
 * replica to turn to, unless it is one. `replicas` holds their public URLs.
 */
export function checkingHost({ page_addresses }: Pick<Manifest, "page_addresses">, replicas: string[], slot: number) {
  const copies = replicas.map((url) => `${url}/`);
  const hosts = page_addresses?.length ? page_addresses : copies;
  const [own = ""] = rotated(hosts, slot);
  const spares = rotated(
    hosts.filter((host) => host !== own),
    Math.floor(slot / hosts.length),
  );
  const others = rotated(
    copies.filter((copy) => !hosts.includes(copy)),
    slot,
  );
  const host = [own, ...spares, ...others].at(-1) ?? own;
  return { host, boards: copies.includes(host) ? [] : rotated(replicas, slot).slice(0, 1) };
}
