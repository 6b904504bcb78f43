/** A mail server on this machine. It never answers a mail to mute@, and refuses one to gone@. */
import { once } from "node:events";
import { createServer, type AddressInfo, type Socket } from "node:net";
import { createInterface } from "node:readline";

export const CODE = /(?:[0-9A-Z]{4}-){7}[0-9A-Z]{4}/;

/** The server puts every mail off while `isBusy` says so. */
export async function startMail(isBusy = () => false) {
  /** The recipient and the text of each mail. */
  const mails: { to: string; text: string }[] = [];
  /** The connections on which a mail to mute@ has been taken, and never answered. */
  const unanswered: Socket[] = [];
  const smtp = createServer((socket) => {
    let [to, text]: [string, string | undefined] = ["", undefined];
    socket.write("220 ready\r\n");
    createInterface({ input: socket, crlfDelay: Infinity }).on("line", (line) => {
      if (text !== undefined && line !== ".") return void (text += `${line}\n`);
      if (text !== undefined) mails.push({ to, text: text.replaceAll("=\n", "").replaceAll("=3D", "=") });
      if (text !== undefined && to.startsWith("mute@")) return void unanswered.push(socket);
      if (isBusy() && line.startsWith("RCPT")) return void socket.write("450 4.2.1 try later\r\n");
      if (line.startsWith("RCPT TO:<gone@")) return void socket.write("550 5.1.1 no such user\r\n");
      to = /^RCPT TO:<(.*)>/.exec(line)?.[1] ?? to;
      text = line === "DATA" ? "" : undefined;
      socket.write(line === "DATA" ? "354 go on\r\n" : "250 ok\r\n");
    });
  }).listen(0, "127.0.0.1");
  await once(smtp, "listening");
  const firstIn = (pattern: RegExp) => (address: string) =>
    mails.filter(({ to }) => to === address).flatMap(({ text }) => pattern.exec(text)?.[0] ?? []);
  return {
    mails,
    unanswered,
    flags: ["--smtp", `smtp://127.0.0.1:${(smtp.address() as AddressInfo).port}`, "--from", "vote@example.org"],
    /** These two return the code, or the first link, of each mail to an address. */
    codesTo: firstIn(CODE),
    linksTo: firstIn(/https?:\S+/),
    stop: () => smtp.close(),
  };
}
