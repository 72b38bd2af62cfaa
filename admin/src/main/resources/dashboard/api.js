// Calls the admin API with this tab's token.

export const isSignedIn = () => sessionStorage.getItem("token") !== null;
export const signIn = (token) => sessionStorage.setItem("token", token);

export function signOut(reason) {
  sessionStorage.removeItem("token");
  dispatchEvent(new CustomEvent("signout", { detail: reason }));
}

const REQUEST_TIMEOUT_MS = 130_000;

async function sendRequest(name, parameters = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/v1/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => Promise.reject(new Error("The admin API does not answer")));
  if (response.status === 401 && token === sessionStorage.getItem("token")) signOut("The token is not valid");
  if (!response.ok) throw new Error((await response.json()).error);
  return response;
}

export const fetchResult = async (name, parameters) => (await sendRequest(name, parameters)).json();

// A plain link cannot carry the token.
export async function downloadFile(name, parameters) {
  const href = URL.createObjectURL(await (await sendRequest(name, parameters)).blob());
  Object.assign(document.createElement("a"), { href, download: name.replace("/", "-") }).click();
  URL.revokeObjectURL(href);
}
