/** What a tab carries across a reload: the codes that came in links, and the key of their member's marks. */
import { publicFragment, readLink, type Link } from "./link.ts";
import { acrossReload, isLockedSince, latestLock, ownCodes } from "./memory.ts";

/** The offer of a `Presence` that came with the codes. It waits here for as long as the election takes to load. */
let carried = "";

/** Returns that offer, once. */
export function takeCarried(): string {
  const offer = carried;
  carried = "";
  return offer;
}

/** Reads the address bar, and takes what is private out of it. After a reload, it returns the codes that the page held. */
export function takeLink(): Link {
  const link = readLink(location.hash);
  if (link.codes.length > 0 || link.check) history.replaceState(null, "", publicFragment(link));
  if (link.codes.length > 0) ownCodes.write([]); // The link may be another member's.
  const [election, lock, offer = "", ...held] = acrossReload.read();
  acrossReload.write([]);
  const goesOn = link.codes.length === 0 && election === link.election && !isLockedSince(lock);
  carried = goesOn ? offer : "";
  return goesOn ? { ...link, codes: held } : link;
}

export function keepForReload({ election }: Link, codes: readonly string[], offer: string): void {
  acrossReload.write(codes.length > 0 ? [election, latestLock(), offer, ...codes] : []);
}
