/** The groups' servers on the chair's page. Those that need the chair's eye stand outside the fold. */
import { order, type Group } from "./meeting.ts";
import { Confirmed } from "./orders.tsx";

function Row({ group: { name, lost, omitted, may_omit } }: { group: Group }) {
  return (
    <li class="spread">
      <bdi>{name}</bdi>
      {omitted && (
        <Confirmed label="Take it back" question={`Use ${name} again?`} act={() => order("include", { group: name })}>
          <p>The next vote will need its servers.</p>
        </Confirmed>
      )}
      {!omitted && may_omit && (
        <Confirmed label="Leave it out" question={`Go on without ${name}?`} act={() => order("omit", { group: name })}>
          <p>
            The votes that follow will not use its issuer or its mixer, and every member is told so. If it holds up a
            count, make that vote void and put it again. If it is only restarting, wait instead.
          </p>
        </Confirmed>
      )}
      {omitted && <span class="badge warn">Left out</span>}
      <span class={lost ? "badge bad" : "badge good"}>{lost ? "No answer" : "Answers"}</span>
    </li>
  );
}

export function Groups({ groups }: { groups: readonly Group[] }) {
  const rows = (troubled: boolean) => (
    <ul class="plain">
      {groups
        .filter(({ lost, omitted }) => (lost || omitted) === troubled)
        .map((group) => (
          <Row key={group.name} group={group} />
        ))}
    </ul>
  );
  return (
    <section class="card servers" aria-label="The servers">
      <details>
        <summary>
          <span role="status">
            Groups whose servers answer: {groups.filter(({ lost }) => !lost).length} of {groups.length}
          </span>
        </summary>
        {rows(false)}
      </details>
      {rows(true)}
    </section>
  );
}
