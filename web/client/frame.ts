/**
 * The script of a page's sandboxed frame, which sends its ballot. The frame has no origin, so a browser tells no node
 * which host the page came from. Each order comes with a port of its own, on which the page says when it is over.
 */
import { ANONYMOUS, exchange, type Request } from "./exchange.ts";

/** Bytes to post to every URL whenever the page is hidden or closed, in requests that outlive it. */
export interface Parting {
  readonly urls: readonly string[];
  readonly body: Uint8Array;
}

export type Order = Request | Parting;

addEventListener("message", ({ source, data: order, ports: [port] }: MessageEvent<Order>) => {
  if (source !== parent || !port) return;
  const life = new AbortController();
  if ("url" in order) {
    port.onmessage = () => {
      life.abort();
      port.close();
    };
    exchange(order, life).then(
      (answer) => port.postMessage(answer),
      (error: unknown) => port.postMessage(String(error)),
    );
    return;
  }
  const { urls, body } = order;
  // The answers are not read: the member gets the receipt by sending the same bytes again.
  const post = (url: string) => fetch(url, { ...ANONYMOUS, method: "POST", body: body.slice(), keepalive: true });
  const send = () => void Promise.allSettled(urls.map(post));
  const options = { signal: life.signal };
  document.addEventListener("visibilitychange", () => document.hidden && send(), options);
  addEventListener("pagehide", send, options);
  if (document.hidden) send();
  port.onmessage = ({ data: sendNow }: MessageEvent<boolean>) => {
    if (sendNow) send();
    life.abort();
    port.close();
  };
});

parent.postMessage("ready", "*");
