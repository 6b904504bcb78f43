/** A fraction above 0 and at most 1, as a motion's majority or quorum gives it (manifest.md). */
export interface Share {
  readonly numerator: bigint;
  readonly denominator: bigint;
}

/** Reads a share such as `2/3` or `66.67%`, or returns undefined. */
export function readShare(text: string): Share | undefined {
  const [, above, below] = /^([1-9]\d{0,3})\/([1-9]\d{0,3})$/.exec(text) ?? [];
  const [, whole = "0", decimals = ""] = /^(0|[1-9]\d{0,2})(?:\.(\d{1,2}))?%$/.exec(text) ?? [];
  const [numerator, denominator] = [BigInt(above ?? whole + decimals.padEnd(2, "0")), BigInt(below ?? 10_000)];
  return numerator > 0n && numerator <= denominator ? { numerator, denominator } : undefined;
}
