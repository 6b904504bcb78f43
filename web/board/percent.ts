/** The two ways in which the page gives a share. */
import type { Share } from "../protocol/share.ts";

/** Gives a turnout as the declaration does: to the nearest tenth of a percent, with a half rounded up. */
export function turnoutShare(locale: string, ballots: number, members: number): string {
  const thousandths = Math.round((1000 * ballots) / Math.max(1, members));
  return new Intl.NumberFormat(locale, { style: "percent", minimumFractionDigits: 1 }).format(thousandths / 1000);
}

/** Rounds down, so that no share is shown as reaching a majority that it missed. But it does not go below one that was `met`. */
export function shareReached(locale: string, share: number, met?: Share): string {
  const least = met ? Number((10_000n * met.numerator + met.denominator - 1n) / met.denominator) : 0;
  const cut = Math.max(least, Math.floor(share * 10_000 + 1e-9)) / 10_000;
  return new Intl.NumberFormat(locale, { style: "percent", maximumFractionDigits: 2 }).format(cut);
}
