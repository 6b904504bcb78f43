/** Lists what the officer has changed since the manifest was fixed. Each item is a proved entry of the log. */
import type { Poll } from "../client/poll.ts";
import { sum } from "../protocol/lists.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { useText, type Wordable } from "../ui/text.tsx";
import { Correction, Wording } from "../ui/wording.tsx";
import { Panel } from "./panel.tsx";

export function ChangesPanel({ manifest, poll: { changes, extensions } }: { manifest: Manifest; poll: Poll }) {
  const { amendments, corrections } = changes;
  const { t, time, list, wording, option: optionName } = useText();
  const withdrawals = manifest.contests.flatMap((contest, i) => {
    const names = changes.withdrawn(i).map((option) => optionName(contest, option).text);
    return names.length > 0 ? [t("changeWithdrawn", { contest: wording({ contest }).text, names: list(names) })] : [];
  });
  const places = new Map<string, Wordable>();
  for (const { contest, candidate, long } of corrections) {
    const place = { contest: manifest.contests[contest], candidate, long };
    if (wording(place).original) places.set(`${contest} ${candidate} ${long}`, place);
  }
  if (withdrawals.length + places.size + amendments.length + extensions.length === 0) return null;
  const [added, struck] = [sum(amendments.map((each) => each.added)), sum(amendments.map((each) => each.struck))];
  return (
    <Panel title={t("changesTitle")}>
      <ul class="plain rows changes">
        {extensions.map((deadline) => (
          <li key={deadline}>{t("changeExtended", { time: time(deadline) })}</li>
        ))}
        {amendments.length > 0 && <li>{t("changeRoll", { added, struck })}</li>}
        {withdrawals.map((sentence, i) => (
          <li key={i}>{sentence}</li>
        ))}
        {Array.from(places, ([key, place]) => (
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
        ))}
      </ul>
    </Panel>
  );
}
