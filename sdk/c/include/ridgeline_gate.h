// A Ridgeline fare gate. It opens the barrier on a receipt that it has verified, or has the fare refunded.
// Link with -lridgeline_gate, and take the header and the library from the same release.
//
// The barrier. Open it in your `open` callback, and nowhere else. A status only tells you what to show and log.
//
// Memory. You own all that you pass. The library copies what it needs before the call returns, except for
// `rl_options.context`. It owns what it passes to a callback, which is valid until that returns. Nothing needs freeing.
// Text is UTF-8 and ends in NUL. Zero a struct before you fill it. Optional text may be NULL or empty.
//
// Messages. Each call writes a line of text to `message`, cut to fit `message_size` bytes with its NUL. 512 hold nearly
// any. `message` may be NULL. The log goes to standard error, at the level in RIDGELINE_LOG: info, warn or off.
//
// Threads. Any thread may call any function. Taps at one gate take turns, and separate gates share nothing.
// `sign` and `open` run on the thread that taps. `settled` runs on a thread of the library's, beside the taps.
// The library sets no signal handler. The child of a fork must exec before it calls the library.
//
// Callbacks. One that calls the library gets RL_BAD_CALL. Each must return: no exception or longjmp may leave it.
// The library cannot interrupt one. While `sign` or `open` hangs, that gate takes no other tap and refunds nothing,
// so give your hardware a timeout.
//
// Failures. A fault in the library gives RL_STOPPED, and does not end your process. Running out of memory does end it.

#ifndef RIDGELINE_GATE_H
#define RIDGELINE_GATE_H

// Written by `make header`, from sdk/c/src.

#include <stddef.h>
#include <stdint.h>

// How a call has ended. `open` has been called only where that is said.
typedef enum {
    // The gate has been opened or closed. A tap never ends so.
    RL_OK = 0,
    // The fare is paid or held, and `open` has opened the barrier.
    RL_PAID = 1,
    // The account has too little, or is frozen. No money moved.
    RL_DECLINED = 2,
    // The card is closed, has lapsed, or is over its limit. No money moved.
    RL_DENIED = 3,
    // The fare reached the ledger too late. No money moved.
    RL_EXPIRED = 4,
    // The signature is not that key's, or the price is 0. Nothing was sent.
    RL_INVALID = 5,
    // No receipt came in time. The rider taps again, and pays once. A fare that gets no ride is refunded.
    // If every tap ends so, read the log: a gate cannot tell a wrong URL or genesis from a gateway that fails or lies.
    RL_UNKNOWN = 6,
    // The gate is turned away, as for a wrong token or clock, and the log says why. The rider uses another gate.
    RL_REFUSED = 7,
    // An argument is NULL or malformed, the gate is not open, or a callback has called the library. Nothing was done.
    RL_BAD_CALL = -1,
    // `sign` failed, or took over 5 s. Nothing was sent.
    RL_SIGN_FAILED = -2,
    // The fare is paid, and `open` failed. The card's next tap within 30 s calls `open` again, or the fare is refunded.
    RL_OPEN_FAILED = -3,
    // The folder cannot be used: it is full, say, or another gate has it. The rider has paid for nothing, and uses another gate.
    RL_DISK_FAILED = -4,
    // Other taps have kept the gate for 5 s. Nothing was done.
    RL_BUSY = -5,
    // The gate could not record a ride, or the library has a fault. `open` may have been called.
    // Every later tap ends so, without a callback: close the gate, mend the cause, and open it again.
    RL_STOPPED = -6,
} rl_status;

// Hears that a fare which had no ride has cost its rider nothing. `outcome` is "refunded", "released", "never executed",
// "expired", "declined" or "denied". It is for your log: a crash can lose a call or repeat it. Refunds wait while it runs.
typedef void (*rl_settled_fn)(void *context, const char *fare_id, const char *outcome);

// A gate's settings. It needs the first five, and either the refund service or a till.
typedef struct {
    // The path of the network's genesis.json, which is all that the gate trusts.
    const char *genesis;
    // The path of the gate's own folder, which is made if need be. It must outlast a restart.
    const char *folder;
    // URLs with commas between: the gate's own gateway, and then a spare.
    const char *gateways;
    // A token or credential with the scope `pay`.
    const char *bearer;
    // The address that is paid: "toll1...".
    const char *merchant;
    // Optional. Up to 64 bytes that go with each fare, such as the gate's name.
    const char *reference;
    // The URL of the merchant's `ridgeline refund-service`.
    const char *refunds;
    // Its token, with the scope `refund:MERCHANT`. It must differ from `bearer`.
    const char *refunds_bearer;
    // In place of those two: the 32 bytes of an Ed25519 secret key, with which the gate signs refunds itself.
    // Whoever steals it can spend `till_card`.
    const uint8_t *till_seed;
    // The id of the merchant's card for that key, in hexadecimal. Optional if the key is the merchant's own.
    const char *till_card;
    // Optional. The address of the back office's key. With it, a tap holds the price for that key to capture.
    const char *hold_key;
    // Optional. Up to 7 addresses with commas between, which may share a held fare with the merchant.
    const char *hold_payees;
    // How long a hold lasts, up to 48 hours.
    uint32_t hold_seconds;
    // Optional.
    rl_settled_fn settled;
    // Passed to `settled`. Keep it valid until the gate is closed.
    void *context;
} rl_options;

// Names an open gate. It is never 0 and never used again, so a closed gate's gives RL_BAD_CALL.
typedef uint64_t rl_gate;

// Has the card sign the 32 bytes at `id` with Ed25519, writes the 64 bytes to `signature`, and returns 1 within 5 s.
// Any other result is a failure. `fare` is what `id` is the hash of, for a card that checks what it signs.
// On a second tap that fare expired in 1970: the card only shows that it has its key, and the first fare is sent again.
typedef int (*rl_sign_fn)(void *context, const uint8_t *id, const uint8_t *fare, size_t fare_size, uint8_t *signature);

// Opens the barrier, and returns 1. Any other result means that the rider had no ride. However long it takes, its result counts.
// `fare_id` is 64 hexadecimal digits. The back office needs it to capture a hold, so record it before you open.
typedef int (*rl_open_fn)(void *context, const char *fare_id);

// A rider at the gate.
typedef struct {
    // The 32 bytes of the Ed25519 public key that signs. With the next two NULL, that key's own account pays.
    const uint8_t *key;
    // The address of the account that pays, if `key` is a card's or has replaced the first. A gate that makes holds needs it.
    const char *account;
    // The id from `ridgeline card issue`, in hexadecimal, or NULL if `key` is the account's own.
    const char *card;
    // In the ledger's units.
    uint64_t price;
    rl_sign_fn sign;
    rl_open_fn open;
    // Passed to both.
    void *context;
} rl_tap;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Opens a gate, which goes on from its folder and starts to refund the fares that had no ride.
// It waits up to 20 s for a gateway, and succeeds without one. So a wrong URL or token shows in the log and at a tap.
//
// Returns RL_OK and sets `*gate`. Otherwise `*gate` is 0, and it returns RL_BAD_CALL, RL_DISK_FAILED or RL_STOPPED.
rl_status rl_gate_open(const rl_options *options, rl_gate *gate, char *message, size_t message_size);

// Charges one rider. It calls `sign` at most once, and then `open` if the fare is paid.
// It waits up to 5 s for its turn, and then normally up to 2 s for the network.
//
// Returns any status but RL_OK. From RL_PAID to RL_REFUSED, `message` is for the rider. Otherwise it is for your log.
rl_status rl_gate_tap(rl_gate gate, const rl_tap *tap, char *message, size_t message_size);

// Closes a gate, and frees its folder for another. It waits up to 5 s for taps to end, and then for `settled` to return.
// Fares that still need a refund stay in the folder, until a gate opens it again. To exit without closing loses nothing.
//
// Returns RL_OK, after which no callback runs; RL_BUSY, which leaves the gate open; or RL_BAD_CALL.
rl_status rl_gate_close(rl_gate gate,
                        char *message,
                        size_t message_size);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* RIDGELINE_GATE_H */
