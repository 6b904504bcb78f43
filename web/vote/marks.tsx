import type { ComponentChildren } from "preact";
import type { Contest } from "../protocol/manifest.ts";
import { Icon } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";

/** Shows what is marked in one contest. */
export function Marked(props: { contest: Contest; marked: readonly number[]; children?: ComponentChildren }) {
  const { contest, marked, children } = props;
  const { t, number } = useText();
  const ranked = contest.rule === "scottish-stv";
  const List = ranked ? "ol" : "ul";
  return (
    <section class="stack tight marked">
      <div class="spread">
        <h2>
          <Own text={contest.title} />
        </h2>
        {children}
      </div>
      {marked.length === 0 ? (
        <p class="left-blank">{t("blank")}</p>
      ) : (
        <List class="plain choices">
          {marked.map((option, i) => (
            <li key={option}>
              {ranked ? <span class="rank">{number(i + 1)}</span> : <Icon name="good" />}
              <span class="name">
                <OptionName contest={contest} option={option} />
              </span>
            </li>
          ))}
        </List>
      )}
    </section>
  );
}
