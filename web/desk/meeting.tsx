/** The three links of a meeting, which take the place of an election's turnout and changes. */
import type { State } from "./api.ts";

export function MeetingLinks({ name, stage, own, members_page }: State) {
  if (stage === "refused" || stage === "called" || stage === "setup") return null;
  const at = (page: string) => new URL(`meetings/${name}/${page}`, location.href).href;
  const isOver = stage === "final" || stage === "declared";
  const links = [
    ["The hall’s screen, which needs no sign-in", own && at("screen")],
    ["The members’ page, for those who type their codes", members_page],
  ] as const;
  return (
    <section class="card">
      <h2>The meeting</h2>
      {own && (
        <div class="actions">
          <a class="button primary" href={at(isOver ? "minutes" : "")}>
            {isOver ? "Read the minutes" : "Open the chair’s page"}
          </a>
        </div>
      )}
      {!isOver && (
        <dl class="facts">
          {links.map(
            ([label, url]) =>
              url && (
                <div key={label} class="wide">
                  <dt>{label}</dt>
                  <dd>
                    <a href={url}>{url}</a>
                  </dd>
                </div>
              ),
          )}
        </dl>
      )}
    </section>
  );
}
