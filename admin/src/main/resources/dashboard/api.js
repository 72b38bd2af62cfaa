// Calls the admin API with this tab's token.

export const isSignedIn = () => sessionStorage.getItem("token") !== null;
export const signIn = (token) => sessionStorage.setItem("token", token);

export function signOut(reason) {
  sessionStorage.removeItem("token");
  dispatchEvent(new CustomEvent("signout", { detail: reason }));
}

const REQUEST_TIMEOUT_MS = 130_000;
const DOWNLOAD_TIMEOUT_MS = 3_600_000;

async function sendRequest(name, parameters = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/v1/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(() => Promise.reject(new Error("The admin API does not answer")));
  if (response.status === 401 && token === sessionStorage.getItem("token")) signOut("The token is not valid");
  if (!response.ok) throw new Error((await response.json()).error);
  return response;
}

export const fetchResult = async (name, parameters) => (await sendRequest(name, parameters)).json();

// A plain link cannot carry the token.
export async function downloadFile(name, parameters, reportProgress) {
  let byteCount = 0;
  const counter = new TransformStream({
    transform(bytes, output) {
      reportProgress((byteCount += bytes.length));
      output.enqueue(bytes);
    },
  });
  const response = await sendRequest(name, parameters, DOWNLOAD_TIMEOUT_MS);
  const href = URL.createObjectURL(await new Response(response.body.pipeThrough(counter)).blob());
  Object.assign(document.createElement("a"), { href, download: name.replace("/", "-") }).click();
  URL.revokeObjectURL(href);
}
