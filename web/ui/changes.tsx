/** Puts withdrawals and corrections into words, for members and observers alike. */
import type { Changes } from "../protocol/changes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { useText, type Wordable } from "./text.tsx";
import { Correction, Wording } from "./wording.tsx";

/** Returns a list item for each contest with a withdrawal, and for each text that reads differently to this reader. */
export function useChangeItems(manifest: Manifest, changes: Changes) {
  const { t, list, wording, option: optionName } = useText();
  const withdrawals = manifest.contests.flatMap((contest, i) => {
    const names = changes.withdrawn(i).map((option) => optionName(contest, option).text);
    if (names.length === 0) return [];
    return [<li key={i}>{t("changeWithdrawn", { contest: wording({ contest }).text, names: list(names) })}</li>];
  });
  const places = new Map<string, Wordable>();
  for (const { contest, candidate, long } of changes.corrections) {
    const place = { contest: manifest.contests[contest], candidate, long };
    if (wording(place).original) places.set(`${contest} ${candidate} ${long}`, place);
  }
  const corrections = Array.from(places, ([key, place]) => (
    <li key={key}>
      {place.contest && (!!place.candidate || place.long) && (
        <p class="muted">
          <Wording contest={place.contest} candidate={place.long ? place.candidate : 0} />
        </p>
      )}
      <p class="prose">
        <Wording {...place} />
      </p>
      <Correction {...place} />
    </li>
  ));
  return [...withdrawals, ...corrections];
}
