/** Lists what has changed since the manifest was fixed. Each item is a proved entry of the log. */
import type { Poll } from "../client/poll.ts";
import { sum } from "../protocol/lists.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { useChangeItems } from "../ui/changes.tsx";
import { useExtensions } from "../ui/extensions.tsx";
import { useText } from "../ui/text.tsx";
import { Panel } from "./panel.tsx";

export function ChangesPanel({ manifest, poll }: { manifest: Manifest; poll: Poll }) {
  const { changes } = poll;
  const { amendments } = changes;
  const { t } = useText();
  const extensions = useExtensions(poll);
  const items = useChangeItems(manifest, changes);
  if (items.length + amendments.length + extensions.length === 0) return null;
  const [added, struck] = [sum(amendments.map((each) => each.added)), sum(amendments.map((each) => each.struck))];
  return (
    <Panel title={t("changesTitle")}>
      <ul class="plain rows changes">
        {extensions.map((sentence, i) => (
          <li key={i}>{sentence}</li>
        ))}
        {amendments.length > 0 && <li>{t("changeRoll", { added, struck })}</li>}
        {items}
      </ul>
    </Panel>
  );
}
