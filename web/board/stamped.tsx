/** Says how many members claimed after the last call, by the group that vouched for their coming in time. */
import type { Election } from "../protocol/manifest.ts";
import { useText } from "../ui/text.tsx";

export function StampedClaims({ election, counts = [] }: { election: Election; counts?: readonly number[] }) {
  const { t, number } = useText();
  const groups = election.cards.issuer
    .map(({ name }, i) => ({ name, count: counts[i] ?? 0 }))
    .filter(({ count }) => count > 0);
  if (groups.length === 0) return null;
  return (
    <>
      <p>{t("stampedText")}</p>
      <ul>
        {groups.map(({ name, count }, i) => (
          <li key={i}>
            <bdi>{name}</bdi>: {number(count)}
          </li>
        ))}
      </ul>
    </>
  );
}
